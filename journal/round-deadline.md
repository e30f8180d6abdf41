# The store records a round's remaining time

**The problem.** A deadline ran on while the store was down, so the first coordinator back sealed a round to which nobody had been able to upload. A coordinator that
started during a round also had to infer the round's age from four clocks: its wall clock, a monotonic time stored with a boot ID, a peer, and the PostgreSQL server's clock.
A sole coordinator on SQLite that rebooted with its clock ahead still sealed early.

**The design.** The round's row holds `remaining_ms`. A coordinator that has seen one value for a second lowers it by that time, with a compare-and-set, and by at most 2 s.
Time therefore passes only while writes commit, and counts once with any number of coordinators. No wall clock is read. The boot ID, the exchange between peers and the
server's clock are gone. `deadline_ms` remains for display, and moves after an outage.

**Not built.** Subtracting the outages that a coordinator has observed: one that starts during an outage has seen none, and a full disk answers reads.

**Cost.** One small write per second and coordinator while a round is open. Each outage counts as up to 2 s. A coordinator that is down for a whole round no longer refuses it at its start, and the next round is later.

A schedule's default deadline is now its interval, at most an hour. It was always an hour, so one absent firm stalled a schedule of 20 s.
