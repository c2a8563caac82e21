//! The driver's processes on a real cluster, with this test in the place of Kubernetes.

mod as_root;
mod rig;
