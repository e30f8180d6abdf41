# A killed gateway made a cut stream look complete

A stream was chunked only on a kept-alive connection. With `Connection: close`, as many proxies send, or with HTTP/1.0,
which is nginx's default, its body ended when the connection closed. The kernel closes a killed process's sockets in order,
and the `openai` client needs no `[DONE]`, so 21 of 21 cut streams passed for whole answers.

Every HTTP/1.1 stream is now chunked. HTTP/1.0 has no chunks, and refusing it would break nginx's default. So its socket has a
linger time of 0 until the last event, which turns any earlier close into a reset.
