//! Follows `docs/operators/deployment.md` on loopback, with a directory in place of each machine.
//!
//! The guide's `bash` blocks run as written, apart from paths and addresses. `sudo` runs its command
//! as the test's user, and the test stands in for systemd with the unit's own `ExecStart`.

mod procedures;
mod rollover;

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::init_command::adapt_example;
use crate::support::{BINARY, reserve_processes, run_command, wait_until};

const GUIDE: &str = include_str!("../../../../docs/operators/deployment.md");
const UNIT: &str = include_str!("../../../../deploy/zledger.service");
const REPLICAS: [&str; 6] = ["sg-0", "sg-1", "sg-2", "fra-0", "fra-1", "fra-2"];
const ROLES: [&str; 4] = ["operator", "bank-1", "bank-3", "treasury"];
const PRELUDE: &str = r#"
set -euo pipefail
zledger() { "$BINARY" "$@"; }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() { :; }
"#;

/// A machine's working directory. Its name is the machine's replica or role.
struct Machine(PathBuf);

impl Machine {
    fn create(root: &Path, name: &str) -> Self {
        fs::create_dir_all(root.join(name).join("etc")).unwrap();
        Self(root.join(name))
    }

    /// Runs `script` with `REPLICA` and `ROLE` set to `subject`, and returns its standard output.
    async fn run_script(&self, script: &str, subject: &str) -> String {
        let mut bash = Command::new("bash");
        bash.arg("-c").arg(format!("{PRELUDE}{}", script.replace("/etc/zledger", "etc")));
        bash.envs([
            ("BINARY", BINARY),
            ("REPLICA", subject),
            ("ROLE", subject),
            ("ADDRESS", if subject.starts_with("sg") { "127.0.0.1" } else { "localhost" }),
        ]);
        let output = bash.current_dir(&self.0).output().await.unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Copies a file, which must hold no private key, into `directory` on `target`.
    fn send_file(&self, path: &str, target: &Self, directory: &str) {
        let (source, directory) = (self.0.join(path), target.0.join(directory));
        assert!(!fs::read_to_string(&source).unwrap().contains("PRIVATE KEY"), "{path}");
        fs::create_dir_all(&directory).unwrap();
        fs::copy(&source, directory.join(source.file_name().unwrap())).unwrap();
    }

    fn start_service(&self) -> Child {
        let line = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let log = File::options().create(true).append(true).open(self.0.join("log")).unwrap();
        let mut command = Command::new(BINARY);
        command.args(line.replace("/etc/zledger", "etc").split(' ').skip(1));
        command.current_dir(&self.0).env("ZLEDGER_LOG", "debug").stderr(log);
        command.kill_on_drop(true).spawn().unwrap()
    }

    async fn assert_check_fails(&self, expected_cause: &str) {
        for suffix in [" --check", ""] {
            let output =
                run_command(&self.0, &format!("server --config etc/server.toml{suffix}")).await;
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && message.contains(expected_cause), "{message}");
        }
    }
}

fn signal_services(services: &[Child], signal: Signal) {
    for service in services {
        let pid = Pid::from_raw(service.id().unwrap().try_into().unwrap()).unwrap();
        kill_process(pid, signal).unwrap();
    }
}

async fn stop_service(service: &mut Child) {
    signal_services(std::slice::from_ref(service), Signal::TERM);
    assert!(service.wait().await.unwrap().success());
}

/// Returns the guide's `bash` blocks.
fn list_scripts() -> [&'static str; 10] {
    let blocks = GUIDE.split("```bash\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    blocks.collect::<Vec<_>>().try_into().unwrap()
}

/// The machines of a running ledger, in the order of [`REPLICAS`] and [`ROLES`].
struct Deployment {
    authority: Machine,
    hosts: [Machine; 6],
    clients: [Machine; 4],
    services: Vec<Child>,
    port_claim: std::net::TcpListener,
}

async fn wait_until_ready(operator: &Machine) {
    wait_until("every replica is ready", async || {
        let output = run_command(&operator.0, "status --json").await;
        String::from_utf8_lossy(&output.stdout).matches(r#""ready": true"#).count()
            >= REPLICAS.len()
    })
    .await;
}

/// Runs the guide's numbered steps, which end with a settled transfer.
async fn deploy_ledger(root: &Path) -> Deployment {
    let (deployment, port_claim) = adapt_example(root);
    let [request_host, init, start, request_role, sign_role, issue, transfer, ..] = list_scripts();
    let authority = Machine::create(root, "authority");
    let hosts = REPLICAS.map(|name| Machine::create(root, name));
    let clients = ROLES.map(|name| Machine::create(root, name));
    let [operator, payer, payee, treasury] = &clients;

    for (host, name) in hosts.iter().zip(REPLICAS) {
        host.run_script(request_host, name).await;
        host.send_file(&format!("{name}.csr"), &authority, "requests");
    }
    fs::write(authority.0.join("deployment.toml"), deployment).unwrap();
    authority.run_script(init, "").await;
    assert_eq!(authority.run_script("find . -name '*.key'", "").await, "./ledger/ca.key\n");
    let mut services = Vec::new();
    for (host, name) in hosts.iter().zip(REPLICAS) {
        for file in fs::read_dir(authority.0.join("ledger/replicas").join(name)).unwrap() {
            authority.send_file(file.unwrap().path().to_str().unwrap(), host, name);
        }
        host.run_script(start, name).await;
        services.push(host.start_service());
    }
    for (client, role) in clients.iter().zip(ROLES) {
        for name in ["cluster.json", "ca.pem", "trust-root.json"] {
            authority.send_file(&format!("ledger/{name}"), client, "");
        }
        client.run_script(request_role, role).await;
        client.send_file(&format!("credentials/{role}.csr"), &authority, "");
        authority.run_script(sign_role, role).await;
        for recipient in [client, operator] {
            authority.send_file(&format!("{role}.pem"), recipient, "credentials");
        }
        operator.run_script(issue, role).await;
    }
    wait_until_ready(operator).await;
    for (line, client) in transfer.lines().zip([operator, payer, payee, treasury, payer]) {
        client.run_script(line, "").await;
    }
    wait_until("the payee is credited", async || {
        payee.run_script("zledger account show fra:3:2002", "").await.contains("125.50")
    })
    .await;
    Deployment { authority, hosts, clients, services, port_claim }
}

#[tokio::test]
async fn guide_settles_a_transfer_and_renews_a_certificate_without_moving_a_key() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let root = directory.path();
    let Deployment { authority, hosts, clients, services, .. } = &mut deploy_ledger(root).await;
    let (hosts, operator) = (&*hosts, &clients[0]);
    let [request_host, .., restart, sign_host, renew] = list_scripts();

    let (host, name) = (&hosts[0], REPLICAS[0]);
    let first_certificate = fs::read(host.0.join("etc/tls.pem")).unwrap();
    host.run_script(request_host, name).await;
    host.send_file(&format!("{name}.csr"), authority, "");
    authority.run_script(sign_host, name).await;
    authority.send_file(&format!("{name}.pem"), host, "");
    host.run_script(&format!("{renew}{restart}"), name).await;
    assert_ne!(fs::read(host.0.join("etc/tls.pem")).unwrap(), first_certificate);
    stop_service(&mut services[0]).await;
    services[0] = host.start_service();
    wait_until_ready(operator).await;

    rollover::replace_authority(authority, (hosts, services), clients, request_host).await;

    for service in services {
        stop_service(service).await;
    }
    check_log(host);
    assert_eq!(fs::metadata(root.join("data/sg-0")).unwrap().permissions().mode() & 0o777, 0o700);
    check_unsafe_files(host, &hosts[1]).await;
}

/// Every line is JSON, and none has a private key, even at the level `debug`.
fn check_log(host: &Machine) {
    let log = fs::read_to_string(host.0.join("log")).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        events.iter().any(|event| event["message"] == "starting" && event["config.region"] == "sg")
    );
    let seed = fs::read(host.0.join("etc/signing.key")).unwrap();
    let tls_key = fs::read_to_string(host.0.join("etc/tls.key")).unwrap();
    for secret in tls_key.lines().chain([&*hex::encode(&seed), &*format!("{seed:?}")]) {
        assert!(!log.contains(secret));
    }
}

async fn check_unsafe_files(host: &Machine, other_host: &Machine) {
    for (name, mode, safe_mode) in
        [("tls.key", 0o640, 0o600), ("signing.key", 0o604, 0o600), ("server.toml", 0o666, 0o644)]
    {
        let path = host.0.join("etc").join(name);
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        host.assert_check_fails(&format!("{name}: mode is {mode:04o}")).await;
        fs::set_permissions(&path, Permissions::from_mode(safe_mode)).unwrap();
    }
    other_host.send_file("etc/tls.pem", host, "etc");
    host.assert_check_fails(r#"is for "replica-1.sg.zledger""#).await;
}
