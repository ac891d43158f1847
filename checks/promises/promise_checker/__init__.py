"""Records client traffic to a faulted zledger cluster, and checks it against the guarantees."""
