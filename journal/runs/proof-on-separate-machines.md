# The proof on separate machines

**The question.** Does any event wait over 500 ms at 600,000 events/s, through each kind of fault and change? One machine cannot carry that rate beside a flood or a resize.
The smallest cluster that answers it has three shards of two replicas in three zones, two spare machines, three log servers, the store and the load generators.
