# A proxy that missed the replacement of all nodes never found the new ones

**Who found it.** An independent test of clients, by a model.

**How it showed.** The proxy was paused during a `layout apply`. It then asked the old addresses for ever, though its file named the new nodes.

**The cause.** It read the file once.

**The fix.** It reads the file each time that it looks for a node. If the file cannot be read, it goes by the last that could.

**Its cost.** None.

**The test.** `a_proxy_resets_its_clients_connections_until_its_file_names_a_node`.
