"""The processes that load a ledger on separate machines. Each returns its own record; all share one clock."""

import gc
import threading
from contextlib import suppress
from pathlib import Path
from time import monotonic as now

from confluent_kafka import KafkaException

from clients import CODECS, Clients
from cluster import POSTERS, start
from keyed import Poster
from workload import Workload

# One that waits for a machine that is cut off waits 40 s, so there are many.
WRITERS = 6
QUEUED_EVENTS = 20_000


def documented_settings(kind):
    """What the documents advise for a librdkafka "producer" or "consumer"."""
    path = Path(__file__).resolve().parents[2] / f"examples/clients/kafka/librdkafka-{kind}.properties"
    return dict(line.split("=") for line in path.read_text().splitlines() if line and not line.startswith("#"))


class Loader(Clients):
    def _producer(self, codec, extra):
        return super()._producer(codec, documented_settings("producer") | {"compression.type": codec} | extra)

    def produce_through_faults(self, name, codec, rate):
        """A stock producer gives up when brokers forget what they acknowledged. A new one then takes over."""
        workload, producer, pending, due = Workload(self.seed, name), self._producer(codec, {}), {}, now()
        served = self.enrol(f"the producer {name}")

        def settle(sent):
            del pending[sent.stamp]
            self._settle(sent, served)

        while not self.stop.wait(0.02):
            try:
                due = max(due, now() - 0.5)
                count = int((now() - due) * rate)
                due += count / rate
                for _ in range(count if len(producer) < QUEUED_EVENTS else 0):
                    sent = self._send(producer, workload, settle)
                    pending[sent.stamp] = sent
                producer.poll(0)
            except (KafkaException, SystemError) as error:
                print(f"the producer {name} is replaced: {error.__cause__ or error}", flush=True)
                abandon(producer, 0)
                producer = self._producer(codec, {})
        abandon(producer, 30)
        self.record.sent += pending.values()


def abandon(producer, patience_s):
    for step in (lambda: producer.flush(patience_s), producer.purge, lambda: producer.flush(5)):
        with suppress(KafkaException, SystemError):
            step()


def run(clients, work, until):
    # Collecting among millions of kept tuples would stop the clients for seconds.
    gc.disable()
    threads = [start(clients.record, *client) for client in work]
    clients.stop.wait(until - now())
    clients.stop.set()
    for thread in threads:
        thread.join()
    clients.close()
    return clients.record


def send(ledger, options, number, until):
    clients = Loader(ledger, options.seed, threading.Event())
    rate = options.rate / options.processes / len(CODECS)
    work = [(clients.produce_through_faults, f"{codec}-{number}", codec, rate) for codec in CODECS]
    work += [(clients.post, f"{number}-{writer}") for writer in range(WRITERS)]
    work += [(Poster(clients, f"{number}-{writer}").run,) for writer in range(POSTERS)]
    # Where sources are not fsynced, a cut can leave a transaction open for good.
    if number == 0 and (ledger.sources_are_synced or not options.power_cuts):
        work.append((clients.transact,))
    return run(clients, work, until)


def take_snapshots(ledger, options, until):
    clients = Clients(ledger, options.seed, threading.Event())
    return run(clients, [(clients.export,)], until)
