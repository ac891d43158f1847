//! `zledger console`: serves the read-only page on loopback.

use anyhow::Result;
use clap::Args;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use zledger_console::Console;

use super::{Options, Session, output::print_document, run_to_completion};

#[derive(Args)]
pub struct Arguments {
    /// The port on 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    #[command(flatten)]
    options: Options,
}

pub fn run(Arguments { port, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let Session { config, cluster, credential_name, .. } = options.open_session("operator")?;
        let ledger = zledger_config::load_trust_root(&cluster.trust_root)?.id();
        let console = Console::bind(&config, credential_name.clone(), ledger, port).await?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let url = console.get_url()?;
        let text = format!(
            "Open {url}\nAnyone on this machine who has this URL can read as {credential_name}. \
             Ctrl-C stops the console."
        );
        print_document(options.json, &json!({"url": url}), &text)?;
        tokio::select! {
            () = console.serve() => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        Ok(())
    })
}
