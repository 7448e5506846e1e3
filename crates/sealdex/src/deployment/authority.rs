//! `sealdex replace-authority`.
//!
//! Processes at two consecutive steps accept each other's certificates, so they can restart one at a
//! time. Each keeps its key, whose fingerprint is its identity in the log. A step records its state in
//! the inventory and then derives every bundle from it, so an interrupted step can be repeated.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use sealdex_process::files::{read_json_file, read_text_file, write_private_file};
use sealdex_protocol::message::Role;
use sealdex_transport::tls::{CertificateAuthority, TlsIdentity};
use serde::Deserialize;

use super::bundle::{HTTPS_CERTIFICATE_FILE, HTTPS_KEY_FILE};
use super::inventory::{Inventory, Step};
use super::{
    CA_FILE, Deployment, get_gateway_bundle, get_server_bundle, get_settings_file,
    write_https_files,
};

#[derive(clap::Args)]
pub struct ReplaceArguments {
    step: Step,
    /// The directory that `sealdex init` wrote
    directory: PathBuf,
    /// Continue without the bundles that the directory lacks. Their processes lose access to the cluster
    #[arg(long)]
    skip_missing: bool,
}

#[derive(Deserialize)]
struct TlsSettings {
    tls: TlsIdentity,
}

pub fn run_replace_authority(arguments: ReplaceArguments) -> Result<()> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    let bundles = deployment.list_bundles(arguments.skip_missing)?;
    deployment.inventory.start_step(arguments.step)?;
    deployment.write_inventory()?;
    let mut paths = deployment.reissue_identities(&bundles)?;
    if arguments.step > Step::Trust {
        paths.extend(deployment.reissue_https_certificates()?);
    }
    deployment.write_trusted_certificates()?;

    println!("Copy these files to their machines, and restart one process at a time:");
    paths.iter().for_each(|path| println!("  {}", path.display()));
    let ca_file = arguments.directory.join(CA_FILE);
    match arguments.step {
        Step::Trust => println!("Give {} to every client. Then run `switch`.", ca_file.display()),
        Step::Switch => println!("Then run `retire`."),
        Step::Retire => println!("Give {} to every client again.", ca_file.display()),
    }
    Ok(())
}

impl Deployment {
    /// Reads the identity in each bundle. The role comes from the inventory, because a bundle may have
    /// been copied back from an untrusted server.
    fn list_bundles(&self, skips_missing: bool) -> Result<Vec<(Role, PathBuf, TlsIdentity)>> {
        let numbers = self.inventory.servers.iter().map(|server| server.number);
        let servers = numbers
            .map(|number| (Role::Server(number), get_server_bundle(&self.directory, number)));
        let gateways = (1..=self.inventory.gateways.len())
            .map(|number| (Role::Gateway, get_gateway_bundle(&self.directory, number)));
        let mut bundles = Vec::new();
        for (role, bundle) in servers.chain(gateways) {
            let path = get_settings_file(role, &bundle);
            if path.exists() {
                // The step would copy the secrets of the link's target into a file for the server.
                ensure!(
                    role == Role::Gateway || !(bundle.is_symlink() || path.is_symlink()),
                    "{} is behind a symbolic link\nhint: copy the server's own file there",
                    path.display()
                );
                bundles.push((role, bundle, read_json_file::<TlsSettings>(&path)?.tls));
                continue;
            }
            ensure!(
                skips_missing,
                "{} is missing: copy its bundle back from its machine, or pass --skip-missing if \
                 that process was removed",
                path.display()
            );
            eprintln!("Skipping {}", bundle.display());
        }
        Ok(bundles)
    }

    /// Returns the files that it wrote.
    fn reissue_identities(&self, bundles: &[(Role, PathBuf, TlsIdentity)]) -> Result<Vec<PathBuf>> {
        let reissue_identity = |(role, bundle, identity): &(Role, PathBuf, TlsIdentity)| {
            let identity = self.inventory.authority.reissue_identity(*role, identity)?;
            self.write_setting(*role, bundle, "tls", &self.inventory.trust_authorities(identity))?;
            Ok(get_settings_file(*role, bundle))
        };
        bundles.iter().map(reissue_identity).collect()
    }

    /// Replaces the HTTPS certificates of the old authority, and returns the files of the new one's.
    fn reissue_https_certificates(&self) -> Result<Vec<PathBuf>> {
        let Inventory { authority, replacement, gateways, .. } = &self.inventory;
        let old_authority = &replacement.as_ref().expect("a step has started").other_authority;
        let mut paths = Vec::new();
        for (number, address) in (1..).zip(gateways) {
            let bundle = get_gateway_bundle(&self.directory, number);
            if is_https_issuer(old_authority, &bundle)? {
                write_https_files(&self.inventory, &bundle, address)?;
            }
            if is_https_issuer(authority, &bundle)? {
                paths
                    .extend([HTTPS_CERTIFICATE_FILE, HTTPS_KEY_FILE].map(|name| bundle.join(name)));
            }
        }
        Ok(paths)
    }

    fn write_trusted_certificates(&self) -> Result<()> {
        let path = self.directory.join(CA_FILE);
        let creation_time = path.metadata().and_then(|metadata| metadata.modified());
        write_private_file(&path, self.inventory.format_trusted_certificates().as_bytes())?;
        // A later time would hide an edit of the admin key.
        creation_time.map_or(Ok(()), |time| Ok(File::open(&path)?.set_modified(time)?))
    }
}

fn is_https_issuer(authority: &CertificateAuthority, bundle: &Path) -> Result<bool> {
    let path = bundle.join(HTTPS_CERTIFICATE_FILE);
    Ok(path.exists() && authority.has_issued_https(&read_text_file(&path)?)?)
}
