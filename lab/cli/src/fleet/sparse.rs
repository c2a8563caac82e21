//! Fitting many servers on a small machine.
//!
//! A store allocates all that the manager has promised, and every thread's heap takes huge pages. So
//! hundreds of nearly empty servers would need terabytes. The product has no setting against either, but
//! it works on a kernel that offers neither, and that is what the nodes are shown here.

use anyhow::{Context, Result};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// Takes preallocation and huge pages from this thread, and from all that it starts.
pub(crate) fn impose() -> Result<()> {
    // Holes are still punched, since that call has a mode.
    let has_no_mode = SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, 0)?;
    let filter = SeccompFilter::new(
        [(
            libc::SYS_fallocate,
            vec![SeccompRule::new(vec![has_no_mode])?],
        )]
        .into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EOPNOTSUPP as u32),
        std::env::consts::ARCH.try_into()?,
    )?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)
        .context("this kernel takes no seccomp filter\nhint: plan without --sparse")?;
    Ok(rustix::thread::disable_transparent_huge_pages(true)?)
}
