//! `sealdex init`, `bundle`, `create-key` and `protect-key`.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use sealdex_process::files::create_json_file;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::zone::Zone;
use sealdex_scheme::keys::MasterKey;

use super::bundle::{API_KEY_FILE, MASTER_KEY_FILE, NEXT_MASTER_KEY_FILE};
use super::key_file::request_new_passphrase;
use super::kms::WrappedKey;
use super::kubernetes::{KubernetesArguments, Manifests};
use super::{Address, CA_FILE, Deployment, KeyFile, KeySet, get_server_bundle, quote_path};

#[derive(clap::Args)]
pub struct InitArguments {
    /// The deployment directory to create
    directory: PathBuf,
    /// Where the servers are reached, comma-separated
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = Address::parse_advertised, required_unless_present = "kubernetes")]
    servers: Vec<Address>,
    /// The rack or site of each server, in the order of --servers. Replicas go to different zones
    #[arg(long, value_name = "ZONE", value_delimiter = ',')]
    zones: Vec<Zone>,
    /// Where the gateways are reached, comma-separated. Off loopback they serve HTTPS
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700", value_delimiter = ',')]
    #[arg(value_parser = Address::parse_advertised)]
    gateways: Vec<Address>,
    /// The zone of each gateway, in the order of --gateways. The two owners of an index are in different zones
    #[arg(long, value_name = "ZONE", value_delimiter = ',')]
    gateway_zones: Vec<Zone>,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    kubernetes: KubernetesArguments,
}

/// Selects the master key of a new cluster.
#[derive(clap::Args, Default)]
pub struct KeyArguments {
    /// Reuse this master key file, so that the new cluster can restore the old one's backups
    #[arg(long, value_name = "FILE")]
    pub master_key: Option<PathBuf>,
    #[command(flatten)]
    protection: ProtectionArguments,
}

#[derive(clap::Args, Default)]
struct ProtectionArguments {
    /// Encrypt the master key file. Reads SEALDEX_PASSPHRASE or SEALDEX_PASSPHRASE_FILE, or prompts
    #[arg(long, conflicts_with = "wrap_command")]
    passphrase: bool,
    /// Let a KMS encrypt the master key: this shell command reads the key and prints its ciphertext
    #[arg(long, value_name = "COMMAND", requires = "unwrap_command")]
    wrap_command: Option<String>,
    /// The reverse of --wrap-command. Each gateway runs it when it starts
    #[arg(long, value_name = "COMMAND", requires = "wrap_command")]
    unwrap_command: Option<String>,
}

impl ProtectionArguments {
    fn is_requested(&self) -> bool {
        self.passphrase || self.wrap_command.is_some()
    }

    fn protect_key(&self, key: &MasterKey) -> Result<KeyFile> {
        match self.wrap_command.as_ref().zip(self.unwrap_command.as_ref()) {
            Some((wrap, unwrap)) => Ok(KeyFile::Kms(WrappedKey::new(key, wrap, unwrap)?)),
            None => KeyFile::new(
                key,
                self.passphrase.then(request_new_passphrase).transpose()?.as_ref(),
            ),
        }
    }
}

#[derive(clap::Args)]
pub struct CreateKeyArguments {
    /// The file to create, such as DEPLOYMENT/next-master.key
    file: PathBuf,
    #[command(flatten)]
    protection: ProtectionArguments,
}

pub fn run_create_key(CreateKeyArguments { file, protection }: CreateKeyArguments) -> Result<()> {
    ensure!(
        !file.exists(),
        "{} already exists, and a cluster may need its key\n\
         hint: finish the earlier rotation, including the rename, or choose another file",
        file.display()
    );
    create_json_file(&file, &protection.protect_key(&MasterKey::generate())?)?;
    let current = KeyFile::read(&file.with_file_name(MASTER_KEY_FILE));
    if !protection.is_requested() && current.is_ok_and(|key| !matches!(key, KeyFile::None { .. })) {
        eprintln!(
            "warning: unlike {MASTER_KEY_FILE}, this key is not encrypted; see `protect-key`"
        );
    }
    println!(
        "Created {}. To rotate to this key:\n\n\
         1. Store it offline, and keep the old key there too.\n\
         2. Copy it as {NEXT_MASTER_KEY_FILE} to the deployment directory and to each gateway's\n   \
            bundle, and restart the gateways one at a time. With `sealdex local`, copy it to\n   \
            the cluster's directory and restart that command.\n\
         3. Run `sealdex rotate-key`.",
        file.display()
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct ProtectKeyArguments {
    /// The copies of master.key to replace
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    protection: ProtectionArguments,
}

pub fn run_protect_key(arguments: ProtectKeyArguments) -> Result<()> {
    ensure!(arguments.protection.is_requested(), "give --passphrase or --wrap-command");
    for path in &arguments.files {
        let key = KeyFile::read(path)?.unlock_key()?;
        // Replacing a link would leave the previous contents under the file's other name.
        let target = path.canonicalize()?;
        ensure!(
            target.metadata()?.nlink() == 1,
            "{} has other hard links, which would keep its present contents\n\
             hint: remove them, and create them again afterwards",
            path.display()
        );
        arguments.protection.protect_key(&key)?.write(&target)?;
    }
    Ok(())
}

impl KeyArguments {
    pub fn build_key_file(&self) -> Result<KeyFile> {
        let key = match self.master_key.as_deref().map(KeyFile::read).transpose()? {
            Some(file) if !self.protection.is_requested() => return Ok(file),
            Some(file) => file.unlock_key()?,
            None => MasterKey::generate(),
        };
        self.protection.protect_key(&key)
    }

    /// Fails if these arguments ask for another key or protection than `existing` has.
    pub fn check_existing_key(&self, existing: &KeyFile) -> Result<()> {
        ensure!(
            existing.is_protected() || !self.protection.passphrase,
            "--passphrase applies only to a new cluster, and this one was created without it"
        );
        ensure!(
            matches!(existing, KeyFile::Kms(_)) || self.protection.wrap_command.is_none(),
            "--wrap-command applies only to a new cluster; use `sealdex protect-key`"
        );
        if let Some(path) = &self.master_key {
            ensure!(
                KeyFile::read(path)?.has_same_key(existing)?,
                "this cluster has another master key than {}",
                path.display()
            );
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct BundleArguments {
    /// The kind of process
    kind: ProcessKind,
    /// The deployment directory that `init` wrote
    directory: PathBuf,
    /// Where the new process is reached
    #[arg(value_name = "HOST:PORT", value_parser = Address::parse_advertised)]
    address: Address,
    /// The zone of a gateway. A server gets its zone from `node add --zone`
    #[arg(long)]
    zone: Option<Zone>,
}

#[derive(Clone, clap::ValueEnum)]
enum ProcessKind {
    Server,
    Gateway,
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let InitArguments { directory, servers, zones, gateways, gateway_zones, key, kubernetes } =
        arguments;
    let manifests = Manifests::new(kubernetes, &zones, &gateway_zones)?;
    let [servers, gateways] =
        manifests.as_ref().map_or([servers, gateways], Manifests::list_addresses);
    ensure!(
        gateway_zones.is_empty() || gateway_zones.len() == gateways.len(),
        "--gateway-zones names {} zones, but needs one for each of the {} gateways",
        gateway_zones.len(),
        gateways.len()
    );
    check_zones(&zones, servers.len())?;
    check_distinct(&[servers.as_slice(), &gateways].concat())?;
    let key_file = key.build_key_file()?;
    let mut deployment = Deployment::create(&directory, &servers, &zones, &key_file)?;
    deployment.inventory.shared_host = manifests.as_ref().map(Manifests::format_shared_host);
    let mut gateway_zones = gateway_zones.into_iter();
    let gateway_bundles: Vec<_> = gateways
        .iter()
        .map(|address| deployment.add_gateway(address, gateway_zones.next()))
        .collect::<Result<_>>()?;

    if zones.is_empty() && servers.len() > SEGMENT_REPLICAS {
        eprintln!(
            "warning: without --zones, init cannot spread replicas over racks or sites. If the \
             {SEGMENT_REPLICAS} servers of a segment fail together, searches fail until it is \
             rebuilt. Run `sealdex node set-zone` for each server"
        );
    }
    if let Some(manifests) = manifests {
        manifests.write_files(&directory, key_file.is_protected())?;
        manifests.print_steps(&directory, key_file.is_protected());
    } else {
        println!("Move each bundle to its machine and start it there:\n");
        for server in &deployment.inventory.servers {
            let bundle = get_server_bundle(&directory, server.number);
            println!("  sealdex server {}  # {}", bundle.display(), server.address);
        }
        for (bundle, address) in gateway_bundles.iter().zip(&gateways) {
            println!("  sealdex gateway {}  # {address}, a trusted machine", bundle.display());
        }
    }
    let urls: Vec<_> = gateways.iter().map(Address::to_gateway_url).collect();
    let directory = std::path::absolute(directory)?;
    println!("\nThen configure the client commands:\n");
    println!("  export SEALDEX_URL={}", urls.join(","));
    println!("  export SEALDEX_API_KEY=$(cat {})", quote_path(&directory.join(API_KEY_FILE)));
    if !gateways.iter().all(Address::is_loopback) {
        println!("  export SEALDEX_CA_FILE={}", quote_path(&directory.join(CA_FILE)));
    }
    print_custody_warning(&directory);
    Ok(())
}

pub fn run_bundle(arguments: BundleArguments) -> Result<()> {
    let BundleArguments { kind, directory, address, zone } = arguments;
    let mut deployment = Deployment::open(&directory)?;
    match kind {
        ProcessKind::Server => {
            ensure!(zone.is_none(), "--zone is for gateways: pass a server's zone to `node add`");
            let number = deployment.add_server(&address)?.number;
            println!("{}", get_server_bundle(&directory, number).display());
            eprintln!("Start this server, then run: sealdex node add {number} {address}");
        }
        ProcessKind::Gateway => {
            let keys = KeySet::read(&directory)?;
            keys.check_copies()?;
            println!("{}", deployment.add_gateway(&address, zone)?.display());
            if keys.next.is_some() {
                eprintln!(
                    "warning: the bundle has two master keys. Once their rotation has finished, \
                     rename {NEXT_MASTER_KEY_FILE} to {MASTER_KEY_FILE} in it and in {}",
                    directory.display()
                );
            }
        }
    }
    Ok(())
}

pub fn print_custody_warning(directory: &Path) {
    println!(
        "\nBack up {} now, apart from the servers.\n\
         If you lose the master key, or its passphrase if it has one, you lose every document\n\
         and every backup. Nobody can recover them. Never copy it to a server's machine.\n",
        directory.join(MASTER_KEY_FILE).display()
    );
}

/// Gives consecutive servers the zones `zone-1` to `zone-{zone_count}`.
pub fn divide_into_zones(server_count: u16, zone_count: u16) -> Result<Vec<Zone>> {
    ensure!(zone_count <= server_count, "--zones {zone_count} exceeds the {server_count} servers");
    let get_number = |index| u32::from(index) * u32::from(zone_count) / u32::from(server_count) + 1;
    let zones = (0..server_count).map(|index| format!("zone-{}", get_number(index)).parse());
    let zones = zones.collect::<Result<Vec<_>, _>>()?;
    check_zones(&zones, server_count.into())?;
    Ok(zones)
}

/// Fails unless `zones` is empty or has one for each server. Warns of a zone that cannot be lost.
fn check_zones(zones: &[Zone], server_count: usize) -> Result<()> {
    ensure!(
        zones.is_empty() || zones.len() == server_count,
        "--zones names {} zones, but needs one for each of the {server_count} servers",
        zones.len()
    );
    let count_servers = |zone: &Zone| zones.iter().filter(|&other| other == zone).count();
    if let Some(zone) = zones.iter().find(|zone| 2 * count_servers(zone) >= server_count) {
        eprintln!(
            "warning: zone {zone} has half of the servers or more, so its loss stops the cluster"
        );
    }
    Ok(())
}

fn check_distinct(addresses: &[Address]) -> Result<()> {
    let mut seen = HashSet::new();
    match addresses.iter().find(|&address| !seen.insert(address)) {
        Some(address) => bail!("the address {address} is given for two processes"),
        None => Ok(()),
    }
}
