//! The node agent that runs workloads.
