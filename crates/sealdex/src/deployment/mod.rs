//! The deployment directory: a cluster's certificate authority, its keys, and one bundle for each
//! process.

mod admin_key;
pub mod authority;
pub mod bundle;
pub mod commands;
mod inventory;
pub mod key_file;
mod key_set;
mod kms;
mod kubernetes;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use sealdex_process::Address;
use sealdex_process::files::{
    create_private_directory, read_json_file, write_json_file, write_private_file,
};
use sealdex_protocol::message::Role;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{ClusterId, ServerAddress};
use sealdex_transport::tls::CertificateAuthority;
use serde::Serialize;

pub use self::admin_key::{read_api_key, read_api_key_time};
pub use self::bundle::get_gateway_bundle;
use self::bundle::{
    API_KEY_FILE, DATA_DIRECTORY, GatewaySettings, KeyEdit, MASTER_KEY_FILE, ServerSettings,
};
use self::inventory::INVENTORY_FILE;
pub use self::inventory::Inventory;
pub use self::key_file::KeyFile;
pub use self::key_set::{KeySet, WRONG_KEY_HINT};

/// The certificate that HTTPS clients trust through `SEALDEX_CA_FILE`.
const CA_FILE: &str = "ca.pem";
const LOCK_FILE: &str = "deployment.lock";

/// A deployment directory that is locked for changes.
pub struct Deployment {
    directory: PathBuf,
    pub inventory: Inventory,
    _lock: File,
}

impl Deployment {
    pub fn exists(directory: &Path) -> bool {
        directory.join(INVENTORY_FILE).exists()
    }

    /// Creates a deployment whose founding servers are at `servers`, numbered from 1.
    /// `zones` is empty or has the zone of each.
    pub fn create(
        directory: &Path,
        servers: &[Address],
        zones: &[Zone],
        key_file: &KeyFile,
    ) -> Result<Self> {
        create_private_directory(directory)?;
        let lock = lock_directory(directory)?;
        let key_path = directory.join(MASTER_KEY_FILE);
        ensure!(
            !Self::exists(directory) && !key_path.exists(),
            "{} already holds a deployment or a master key: choose another directory",
            directory.display()
        );
        let numbered_servers = (1..).zip(servers);
        let inventory = Inventory {
            cluster_id: ClusterId::generate().0,
            last_server_number: servers.len().try_into().context("too many servers")?,
            servers: numbered_servers
                .map(|(number, address)| ServerAddress { number, address: address.to_string() })
                .collect(),
            gateways: Vec::new(),
            gateway_ids: BTreeMap::new(),
            shared_host: None,
            authority: CertificateAuthority::generate()?,
            replacement: None,
        };
        let deployment = Self { directory: directory.into(), inventory, _lock: lock };
        for (number, address) in (1..).zip(servers) {
            let bundle = deployment.write_server_bundle(number, address, zones)?;
            write_private_file(&bundle.join(bundle::FOUNDER_FILE), b"")?;
        }
        let certificate = deployment.inventory.authority.certificate_pem();
        write_private_file(&directory.join(CA_FILE), certificate.as_bytes())?;
        let api_key = sealdex_gateway::generate_api_key();
        write_private_file(&directory.join(API_KEY_FILE), api_key.as_bytes())?;
        key_file.write(&key_path)?;
        deployment.write_inventory()?;
        Ok(deployment)
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(
            Self::exists(directory),
            "{} has no {INVENTORY_FILE}: expected a directory that `sealdex init` wrote",
            directory.display()
        );
        let lock = lock_directory(directory)?;
        Ok(Self {
            directory: directory.into(),
            inventory: Inventory::read(directory)?,
            _lock: lock,
        })
    }

    /// Writes the bundle of a server that joins a running cluster.
    pub fn add_server(&mut self, address: &Address) -> Result<ServerAddress> {
        let last_number = &mut self.inventory.last_server_number;
        *last_number = last_number.checked_add(1).context("every server number is used")?;
        let server = ServerAddress { number: *last_number, address: address.to_string() };
        // An earlier server at this address is being replaced, so it is no longer a seed.
        self.inventory.servers.retain(|other| other.address != server.address);
        self.inventory.servers.push(server.clone());
        self.write_server_bundle(server.number, address, &[])?;
        self.update_seeds()?;
        Ok(server)
    }

    /// Removes server `number` from the seeds. Its bundle and its data stay.
    pub fn remove_server(&mut self, number: u16) -> Result<()> {
        self.inventory.servers.retain(|server| server.number != number);
        self.update_seeds()
    }

    /// Writes the bundle of a new gateway and returns its path.
    pub fn add_gateway(&mut self, address: &Address, zone: Option<Zone>) -> Result<PathBuf> {
        let Inventory { cluster_id, servers, gateways, authority, .. } = &self.inventory;
        let bundle = get_gateway_bundle(&self.directory, gateways.len() + 1);
        let keys = KeySet::read(&self.directory)?;
        create_private_directory(&bundle)?;
        keys.write(&bundle)?;
        let api_key = self.read_latest_api_key()?;
        write_private_file(&bundle.join(API_KEY_FILE), api_key.as_bytes())?;
        if !address.is_loopback() {
            write_https_files(&self.inventory, &bundle, address)?;
        }
        let settings = GatewaySettings {
            cluster_id: *cluster_id,
            listen_address: address.to_listen_address(),
            memory_budget_bytes: None,
            public_address: Some(address.clone()).filter(|address| !address.is_loopback()),
            zone,
            indexer: Default::default(),
            backup_stores: Default::default(),
            slow_search_milliseconds: None,
            admin_key_edit: self.find_key_edit(&api_key),
            seeds: servers.clone(),
            tls: self.inventory.trust_authorities(authority.issue_gateway()?),
        };
        write_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE), &settings)?;
        let id = settings.tls.compute_fingerprint()?.to_string();
        self.inventory.gateway_ids.insert(id, address.clone());
        self.inventory.gateways.push(address.clone());
        self.write_inventory()?;
        Ok(bundle)
    }

    /// Returns the directories that may have an `api.key`.
    fn list_key_directories(&self) -> impl Iterator<Item = PathBuf> {
        let numbers = 1..=self.inventory.gateways.len();
        let bundles = numbers.map(|number| get_gateway_bundle(&self.directory, number));
        bundles.chain([self.directory.clone()])
    }

    /// Returns the edit that produced the key in `directory`. An unreadable file is no evidence.
    fn find_edit_in_directory(&self, directory: &Path) -> Option<KeyEdit> {
        match directory == self.directory {
            // This file keeps the time at which `init` wrote it.
            true => KeyEdit::find_after_file(directory, CA_FILE),
            false => KeyEdit::find_in_bundle(directory, &directory.join(DATA_DIRECTORY)).ok()?,
        }
    }

    /// Returns the first edit that wrote `api_key`. Returns `None` if any file holds that key without
    /// an evident edit, because the key may then be an old one that was only written again.
    fn find_key_edit(&self, api_key: &str) -> Option<KeyEdit> {
        let edits = self
            .list_key_directories()
            .filter(|directory| read_api_key(directory).is_ok_and(|key| key == api_key))
            .map(|directory| self.find_edit_in_directory(&directory));
        edits.collect::<Option<Vec<_>>>()?.into_iter().min_by_key(|edit| edit.time)
    }

    /// Returns the admin key. An operator may have replaced it in a gateway's bundle only.
    fn read_latest_api_key(&self) -> Result<String> {
        let latest = self
            .list_key_directories()
            .max_by_key(|directory| read_api_key_time(directory).ok())
            .expect("it is not empty");
        let key = read_api_key(&latest)?;
        if read_api_key(&self.directory).ok().as_ref() != Some(&key) {
            eprintln!("Using the newer admin key in {}", latest.join(API_KEY_FILE).display());
        }
        Ok(key)
    }

    pub fn write_inventory(&self) -> Result<()> {
        write_json_file(&self.directory.join(INVENTORY_FILE), &self.inventory)
    }

    /// Records the servers, also as the seeds of the gateway bundles in this directory.
    fn update_seeds(&self) -> Result<()> {
        for number in 1..=self.inventory.gateways.len() {
            let bundle = get_gateway_bundle(&self.directory, number);
            if bundle.join(bundle::GATEWAY_SETTINGS_FILE).exists() {
                self.write_setting(Role::Gateway, &bundle, "seeds", &self.inventory.servers)?;
            }
        }
        self.write_inventory()
    }

    /// Replaces the field `name` in the settings file of `bundle`.
    fn write_setting(
        &self,
        role: Role,
        bundle: &Path,
        name: &str,
        value: &impl Serialize,
    ) -> Result<()> {
        let path = get_settings_file(role, bundle);
        // Untyped, so that an operator's overrides stay as they were written.
        let mut settings: serde_json::Map<_, _> = read_json_file(&path)?;
        settings.remove("version");
        settings.insert(name.into(), serde_json::to_value(value)?);
        // The new time of this file would hide the edit.
        if role == Role::Gateway
            && let Some(edit) = self.find_edit_in_directory(bundle)
        {
            settings.insert("admin_key_edit".into(), serde_json::to_value(edit)?);
        }
        write_json_file(&path, &settings)
    }

    fn write_server_bundle(
        &self,
        number: u16,
        address: &Address,
        founder_zones: &[Zone],
    ) -> Result<PathBuf> {
        let bundle = get_server_bundle(&self.directory, number);
        let settings = ServerSettings {
            memory_budget_bytes: None,
            cluster_id: self.inventory.cluster_id,
            number,
            log: Default::default(),
            listen_address: address.to_listen_address(),
            seeds: self.inventory.servers.clone(),
            founder_zones: (1..).zip(founder_zones.to_vec()).collect(),
            tls: self.inventory.trust_authorities(self.inventory.authority.issue_server(number)?),
        };
        create_private_directory(&bundle)?;
        write_json_file(&bundle.join(bundle::SERVER_SETTINGS_FILE), &settings)?;
        Ok(bundle)
    }
}

pub fn get_server_bundle(deployment_directory: &Path, number: u16) -> PathBuf {
    deployment_directory.join(format!("server-{number}"))
}

fn get_settings_file(role: Role, bundle: &Path) -> PathBuf {
    bundle.join(match role {
        Role::Server(_) => bundle::SERVER_SETTINGS_FILE,
        Role::Gateway => bundle::GATEWAY_SETTINGS_FILE,
    })
}

fn write_https_files(inventory: &Inventory, bundle: &Path, address: &Address) -> Result<()> {
    let hosts = [address.host.as_str(), "localhost", "127.0.0.1"].map(String::from);
    let hosts = Vec::from_iter(hosts.into_iter().chain(inventory.shared_host.clone()));
    let https = inventory.authority.issue_https(&hosts)?;
    // The certificate is last, because it shows whether a replacement has to be repeated.
    write_private_file(&bundle.join(bundle::HTTPS_KEY_FILE), https.private_key_pem.as_bytes())?;
    let certificate_file = bundle.join(bundle::HTTPS_CERTIFICATE_FILE);
    write_private_file(&certificate_file, https.certificate_pem.as_bytes())
}

/// Quotes `path` for a command that the user pastes into a shell.
pub fn quote_path(path: &Path) -> String {
    shell_words::quote(&path.to_string_lossy()).into_owned()
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock = sealdex_process::files::open_for_append(&directory.join(LOCK_FILE))?;
    lock.lock()?;
    Ok(lock)
}
