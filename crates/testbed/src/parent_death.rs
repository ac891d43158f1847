//! Makes the kernel kill a replica when the thread that spawned it ends.
//!
//! The child asks for that itself. With a `pre_exec` hook, the standard library would `fork` instead
//! of using `posix_spawn`, which stalls a load generator in the supervisor's process.

use std::process::Command;

use anyhow::Result;

const SUPERVISOR_VARIABLE: &str = "ZLEDGER_SUPERVISOR_PID";

pub(crate) fn set_supervisor(command: &mut Command) {
    command.env(SUPERVISOR_VARIABLE, std::process::id().to_string());
}

/// On Linux, ends this process with the local cluster that started it, if one did. The main thread
/// must call it.
pub fn bind_to_supervisor() -> Result<()> {
    #[cfg(target_os = "linux")]
    if let Ok(supervisor_pid) = std::env::var(SUPERVISOR_VARIABLE) {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        // The signal is never sent if the parent died before the call above.
        anyhow::ensure!(
            std::os::unix::process::parent_id().to_string() == supervisor_pid,
            "{SUPERVISOR_VARIABLE} is {supervisor_pid}, which is not the parent process"
        );
    }
    Ok(())
}
