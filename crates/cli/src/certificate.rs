//! `zledger certificate`: the two halves of issuing a certificate, each on its own machine.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, value_parser};
use zledger_config::{
    CertificateAuthority, MAX_VALIDITY_DAYS, SigningRequest, Subject, create_client_request,
    create_replica_request, layout, load_trust_root, parse_host, read_certificate_expiry,
    read_client_identity,
};
use zledger_types::Principal;

#[derive(Subcommand)]
pub enum Command {
    /// Generate private keys on the host that will use them, and a request to sign. Existing keys
    /// are kept
    Request {
        #[command(flatten)]
        identity: Identity,
        /// Where to write the keys and NAME.csr
        #[arg(long, default_value = ".", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Sign a request with the certificate authority's key
    Sign {
        /// A PKCS #10 request, as PEM. Only its public key is used
        request: PathBuf,
        #[command(flatten)]
        identity: Identity,
        /// The IP address or DNS name at which clients reach the replica. It may be repeated
        #[arg(long = "host", value_name = "HOST", value_parser = parse_host, conflicts_with = "client")]
        #[arg(required_unless_present = "client")]
        hosts: Vec<String>,
        /// The directory with ca.pem, ca.key and trust-root.json
        #[arg(long, value_name = "DIR")]
        authority: PathBuf,
        /// The certificate's lifetime
        #[arg(long, default_value_t = MAX_VALIDITY_DAYS)]
        #[arg(value_parser = value_parser!(u16).range(1..=i64::from(MAX_VALIDITY_DAYS)))]
        days: u16,
        /// The certificate to write [default: the request's path, with the extension .pem]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Create the certificate authority that replaces the current one; see
    /// docs/operators/certificate-authority.md
    NewAuthority {
        /// The directory with the current ca.pem and trust-root.json. Its ca.key is not needed
        #[arg(long, value_name = "DIR")]
        authority: PathBuf,
        /// The directory to write to, which must be missing or empty
        #[arg(long = "output", value_name = "DIR")]
        output_directory: PathBuf,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Identity {
    /// A client's role: bank-N, bank-N-reader, treasury, operator, auditor or monitor
    #[arg(long, value_name = "ROLE")]
    client: Option<Principal>,
    /// A replica, such as sg-0
    #[arg(long, value_name = "REGION-INDEX", value_parser = layout::parse_replica_name)]
    replica: Option<(String, u8)>,
}

pub fn run(command: Command) -> Result<()> {
    let summary = match command {
        Command::Request { identity, directory } => create_request(identity, &directory)?,
        Command::NewAuthority { authority, output_directory } => format!(
            "Created {:?}.\nInstall {} as ca.pem on every host before any certificate of it is used.",
            CertificateAuthority::create_successor(&authority, &output_directory)?,
            output_directory.join(layout::CA_BUNDLE_FILE).display()
        ),
        Command::Sign { request, identity, hosts, authority, days, output } => {
            let output = output.unwrap_or_else(|| request.with_extension("pem"));
            ensure!(output != request, "--output must differ from the request, {request:?}");
            let files = layout::get_authority(&authority);
            let signer = CertificateAuthority::load(&files, days)?;
            let sign = |subject: Subject<'_>| {
                signer.sign_request(subject, &SigningRequest::load(&request)?, &output)?;
                warn_of_authority_expiry(&files.certificate, &output)
            };
            match identity.client {
                Some(principal) => {
                    sign(Subject::Client(principal))?;
                    let id = read_client_identity(&output)?.credential;
                    format!(
                        "Wrote {}: credential {id} of {principal}.\nIt works once an operator has \
                         run `zledger admin credential issue` with it.",
                        output.display()
                    )
                }
                None => {
                    let (region_name, index) = &identity.replica.context("--replica is missing")?;
                    let genesis = load_trust_root(&authority.join(layout::TRUST_ROOT_FILE))?;
                    let region = genesis.find_region(region_name);
                    region.with_context(|| format!("the ledger has no region {region_name:?}"))?;
                    let hosts = &hosts.iter().map(String::as_str).collect::<Vec<_>>();
                    sign(Subject::Replica { region_name, index: *index, hosts })?;
                    format!("Wrote {}. Install it as the replica's tls.pem.", output.display())
                }
            }
        }
    };
    Ok(writeln!(io::stdout(), "{summary}")?)
}

fn warn_of_authority_expiry(authority: &Path, certificate: &Path) -> Result<()> {
    let expiry_ms = read_certificate_expiry(authority)?;
    if expiry_ms < read_certificate_expiry(certificate)? {
        eprintln!(
            "warning: {} expires at {}, before this certificate does. Replace it by then with \
             `zledger certificate new-authority`.",
            authority.display(),
            jiff::Timestamp::from_millisecond(expiry_ms.try_into()?)?
        );
    }
    Ok(())
}

fn create_request(identity: Identity, directory: &Path) -> Result<String> {
    let path = match identity.client {
        Some(principal) => create_client_request(directory, principal)?,
        None => {
            let (region_name, index) = identity.replica.context("--replica is missing")?;
            create_replica_request(directory, &layout::format_replica_name(&region_name, index))?
        }
    };
    Ok(format!("Wrote {}. Send only this file to the certificate authority.", path.display()))
}
