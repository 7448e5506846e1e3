//! The options of a local cluster, and the deployment that they describe.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result};
use sealdex_transport::ReservedPort;

use crate::deployment::commands::{KeyArguments, divide_into_zones};
use crate::deployment::{Address, Deployment, Inventory, KeySet};

/// The port of the first gateway.
pub const DEFAULT_PORT: u16 = 7700;
const DEFAULT_SERVER_COUNT: u16 = 5;
const MAX_PROCESS_COUNT: i64 = 256;

/// The layout of a local cluster. An omitted value keeps that of a reopened cluster.
#[derive(clap::Args, Default)]
pub struct ClusterArguments {
    /// Number of servers in a new cluster [default: 5]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=MAX_PROCESS_COUNT))]
    pub servers: Option<u16>,
    /// Number of zones among which a new cluster's servers are divided [default: none]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=MAX_PROCESS_COUNT))]
    pub zones: Option<u16>,
    /// Number of gateways [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=MAX_PROCESS_COUNT))]
    pub gateways: Option<u16>,
    /// Port of the first gateway; the others use the next ports. 0 picks free ports [default: 7700]
    #[arg(long)]
    pub port: Option<u16>,
    /// Threads that handle requests in each server [default: 2]
    #[arg(long, value_name = "COUNT")]
    pub server_threads: Option<NonZeroUsize>,
    /// Threads that handle requests in each gateway [default: one for each core, up to 8]
    #[arg(long, value_name = "COUNT")]
    pub gateway_threads: Option<NonZeroUsize>,
    #[command(flatten)]
    pub key: KeyArguments,
}

impl ClusterArguments {
    /// Creates the deployment in `directory`, or adapts the gateways of an existing one.
    pub(super) fn prepare_deployment(
        &self,
        directory: &Path,
        ports: &mut PortReservations,
    ) -> Result<Inventory> {
        let mut deployment = if Deployment::exists(directory) {
            self.reopen_deployment(directory)?
        } else {
            let server_count = self.servers.unwrap_or(DEFAULT_SERVER_COUNT);
            let servers: Vec<_> =
                (0..server_count).map(|_| ports.reserve_address(None)).collect::<Result<_>>()?;
            let zones = self
                .zones
                .map_or(Ok(Vec::new()), |count| divide_into_zones(server_count, count))?;
            Deployment::create(directory, &servers, &zones, &self.key.build_key_file()?)?
        };
        let recorded = deployment.inventory.gateways.clone();
        let gateway_count = self.gateways.map_or(recorded.len().max(1), usize::from);
        let first_port = self.port.or(recorded.is_empty().then_some(DEFAULT_PORT));
        deployment.inventory.gateways.truncate(gateway_count);
        for index in 0..gateway_count {
            let address = match (first_port, recorded.get(index)) {
                (None, Some(address)) => address.clone(),
                (None | Some(0), preferred) => ports.reserve_address(preferred)?,
                (Some(port), _) => {
                    let port = u16::try_from(usize::from(port) + index).with_context(|| {
                        format!("--port {port} leaves no ports for {gateway_count} gateways")
                    })?;
                    SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into()
                }
            };
            match deployment.inventory.gateways.get_mut(index) {
                Some(recorded_address) => *recorded_address = address,
                None => drop(deployment.add_gateway(&address, None)?),
            }
        }
        deployment.write_inventory()?;
        Ok(deployment.inventory)
    }

    fn reopen_deployment(&self, directory: &Path) -> Result<Deployment> {
        let deployment = Deployment::open(directory)?;
        self.key.check_existing_key(&KeySet::read(directory)?.master)?;
        let server_count = deployment.inventory.servers.len();
        if let Some(requested) = self.servers.filter(|&count| usize::from(count) != server_count) {
            eprintln!(
                "warning: --servers {requested} is ignored, because this cluster already has \
                 {server_count} servers. Use `sealdex node add` or `sealdex node remove`."
            );
        }
        Ok(deployment)
    }
}

/// The ports that this process has chosen, which no concurrently starting cluster may choose.
#[derive(Default)]
pub(super) struct PortReservations(Vec<ReservedPort>);

impl PortReservations {
    fn reserve_address(&mut self, preferred: Option<&Address>) -> Result<Address> {
        let port = preferred.and_then(|address| ReservedPort::reserve_number(address.port).ok());
        let port = port.map_or_else(ReservedPort::reserve_any, Ok)?;
        let address = port.address.into();
        self.0.push(port);
        Ok(address)
    }
}
