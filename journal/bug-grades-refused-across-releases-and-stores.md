# A node refused the grades of another with the same token

**Found by** an independent tester (a model), on real processes.

**How it showed.** In two histories a grade got 404. A 0.4.0 gateway got the decision ID of an upgraded one. A lone node got the ID of a node that had joined a firm store.

**Cause.** An erasure now destroys the key of a decision ID, which needed a new format, and a random key in the store. An ID that every holder of the token can decrypt cannot be erased, so
a lone node cannot have both.

**Fix.** The code keeps the erasable IDs. The changelog says to upgrade together the nodes that take each other's grades, the manual says the same of joining a store, and the error names
the store. The version is 0.5.0, so that two releases cannot share a data directory. `RouterClient` tries its other nodes after a 404; a load balancer does not.

**Cost.** No rolling upgrade from 0.4.0 behind one load balancer without refused grades.

**Test.** None: both refusals are intended.
