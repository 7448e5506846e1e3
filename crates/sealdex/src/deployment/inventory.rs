//! The file `deployment.json`: a cluster's addresses and its certificate authority.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail};
use sealdex_process::Address;
use sealdex_process::files::read_json_file;
use sealdex_protocol::ServerAddress;
use sealdex_transport::tls::{CertificateAuthority, TlsIdentity};
use serde::{Deserialize, Serialize};

pub(super) const INVENTORY_FILE: &str = "deployment.json";

/// The contents of `deployment.json`.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    #[serde(with = "hex")]
    pub(super) cluster_id: [u8; 16],
    pub servers: Vec<ServerAddress>,
    /// Numbers are never reused, because a removed server keeps its certificate.
    pub(super) last_server_number: u16,
    /// Gateway `n` is at index `n - 1`.
    pub gateways: Vec<Address>,
    /// The ID of each gateway certificate, with the address for which it was issued.
    #[serde(default)]
    pub(super) gateway_ids: BTreeMap<String, Address>,
    /// A further name in each gateway's HTTPS certificate, which leads to any of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) shared_host: Option<String>,
    /// Issues the certificates.
    pub(super) authority: CertificateAuthority,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) replacement: Option<Replacement>,
}

impl Inventory {
    pub fn read(deployment_directory: &Path) -> Result<Self> {
        read_json_file(&deployment_directory.join(INVENTORY_FILE))
    }

    pub fn contains_address(&self, address: &Address) -> bool {
        let text = address.to_string();
        self.gateways.contains(address) || self.servers.iter().any(|server| server.address == text)
    }

    /// Makes `identity` trust the authorities of the current step.
    pub(super) fn trust_authorities(&self, identity: TlsIdentity) -> TlsIdentity {
        TlsIdentity { authority_pem: self.format_trusted_certificates(), ..identity }
    }

    pub(super) fn format_trusted_certificates(&self) -> String {
        let replacement = self.replacement.as_ref().filter(|state| state.step < Step::Retire);
        let other_pem = replacement.map_or("", |state| state.other_authority.certificate_pem());
        [self.authority.certificate_pem(), other_pem].concat()
    }

    pub(super) fn start_step(&mut self, step: Step) -> Result<()> {
        match (&mut self.replacement, step) {
            (Some(state), _) if state.step == step => {}
            (None | Some(Replacement { step: Step::Retire, .. }), Step::Trust) => {
                let other_authority = CertificateAuthority::generate()?;
                self.replacement = Some(Replacement { step, other_authority });
            }
            (Some(state @ Replacement { step: Step::Trust, .. }), Step::Switch) => {
                std::mem::swap(&mut self.authority, &mut state.other_authority);
                state.step = step;
            }
            (Some(state @ Replacement { step: Step::Switch, .. }), Step::Retire) => {
                state.step = step;
            }
            (state, _) => {
                let expected = match state.as_ref().map(|state| state.step) {
                    None | Some(Step::Retire) => "trust",
                    Some(Step::Trust) => "switch",
                    Some(Step::Switch) => "retire",
                };
                bail!("the next step is `{expected}`");
            }
        }
        Ok(())
    }
}

/// A step of the replacement of the authority.
#[derive(Clone, Copy, PartialEq, PartialOrd, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Create a new authority, and trust it beside the old one
    Trust,
    /// Use certificates of the new authority
    Switch,
    /// Stop trusting the old authority
    Retire,
}

/// The last step that was started.
#[derive(Serialize, Deserialize)]
pub(super) struct Replacement {
    step: Step,
    /// The new authority in [`Step::Trust`], and the old one after it.
    pub(super) other_authority: CertificateAuthority,
}
