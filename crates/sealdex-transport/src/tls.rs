//! Certificates and mutual TLS 1.3 between the processes of a cluster.
//!
//! Each cluster has its own certificate authority. A certificate has one DNS name, which encodes
//! its [`Role`], so an identity does not depend on the address at which a process runs.

use std::fmt;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::message::Role;
use sealdex_protocol::version::Version;
use serde::{Deserialize, Serialize};

use crate::negotiation::list_protocol_names;

const GATEWAY_NAME: &str = "gateway.sealdex.invalid";
const SERVER_NAME_PREFIX: &str = "server-";
const NAME_SUFFIX: &str = ".sealdex.invalid";

/// A certificate or key could not be created or used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot issue the certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("malformed PEM certificate or key: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("unusable certificate or key: {0}")]
    Configuration(#[from] rustls::Error),
    #[error("unusable CA certificate: {0}")]
    Verifier(#[from] rustls::server::VerifierBuilderError),
    #[error("host name {name:?} is reserved for the roles of a cluster")]
    ReservedHostName { name: String },
}

/// Issues the certificates of one cluster. Its holder can admit servers and gateways.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    certificate_pem: String,
    private_key_pem: String,
}

impl CertificateAuthority {
    /// Generates an authority with a new key.
    pub fn generate() -> Result<Self, TlsError> {
        let key = KeyPair::generate()?;
        let certificate = build_authority_parameters()?.self_signed(&key)?;
        Ok(Self { certificate_pem: certificate.pem(), private_key_pem: key.serialize_pem() })
    }

    /// The certificate that peers and HTTPS clients trust.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Issues the identity of server `number`, which both accepts and opens connections.
    pub fn issue_server(&self, number: u16) -> Result<TlsIdentity, TlsError> {
        self.certify_role(Role::Server(number), &KeyPair::generate()?)
    }

    /// Issues the identity of a gateway, which only other gateways accept from the answering end.
    pub fn issue_gateway(&self) -> Result<TlsIdentity, TlsError> {
        self.certify_role(Role::Gateway, &KeyPair::generate()?)
    }

    /// Issues an identity for `role` with the key of `identity`, and so with its fingerprint.
    pub fn reissue_identity(
        &self,
        role: Role,
        identity: &TlsIdentity,
    ) -> Result<TlsIdentity, TlsError> {
        self.certify_role(role, &KeyPair::from_pem(&identity.private_key_pem)?)
    }

    /// Issues an HTTPS certificate for `hosts` (DNS names or IP addresses). It has no [`Role`].
    pub fn issue_https(&self, hosts: &[String]) -> Result<TlsIdentity, TlsError> {
        if let Some(host) = hosts.iter().find(|host| host.to_lowercase().ends_with(NAME_SUFFIX)) {
            return Err(TlsError::ReservedHostName { name: host.clone() });
        }
        let usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        self.issue_identity("Sealdex HTTPS", hosts.to_vec(), usages, &KeyPair::generate()?)
    }

    /// Whether the first certificate in `chain_pem` is an HTTPS certificate of this authority.
    pub fn has_issued_https(&self, chain_pem: &str) -> Result<bool, TlsError> {
        let certificate = CertificateDer::from_pem_slice(chain_pem.as_bytes())?;
        let verification = rustls::client::verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(&certificate)?,
            &*parse_roots(&self.certificate_pem)?,
            &[],
            UnixTime::now(),
            build_provider().signature_verification_algorithms.all,
        );
        Ok(verification.is_ok())
    }

    fn certify_role(&self, role: Role, key: &KeyPair) -> Result<TlsIdentity, TlsError> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let (common_name, name, usages) = match role {
            Role::Server(number) => {
                ("Sealdex server", format_server_name(number), vec![ServerAuth, ClientAuth])
            }
            Role::Gateway => ("Sealdex gateway", GATEWAY_NAME.into(), vec![ClientAuth]),
        };
        self.issue_identity(common_name, vec![name], usages, key)
    }

    fn issue_identity(
        &self,
        common_name: &str,
        names: Vec<String>,
        usages: Vec<ExtendedKeyUsagePurpose>,
        key: &KeyPair,
    ) -> Result<TlsIdentity, TlsError> {
        let authority_key = KeyPair::from_pem(&self.private_key_pem)?;
        let issuer = Issuer::new(build_authority_parameters()?, authority_key);
        let mut parameters = build_parameters(common_name, names)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        Ok(TlsIdentity {
            authority_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(key, &issuer)?.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }
}

/// What one process needs to authenticate itself and its peers.
#[derive(Clone, Serialize, Deserialize)]
pub struct TlsIdentity {
    /// The certificate of the cluster's authority, and of a second one during its replacement.
    pub authority_pem: String,
    /// The certificate of this process.
    pub certificate_pem: String,
    /// The key of `certificate_pem`.
    pub private_key_pem: String,
}

impl fmt::Debug for TlsIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsIdentity").finish_non_exhaustive()
    }
}

impl TlsIdentity {
    /// Returns the fingerprint under which the membership lists this process.
    pub fn compute_fingerprint(&self) -> Result<KeyFingerprint, TlsError> {
        let error = rustls::Error::InvalidCertificate(rustls::CertificateError::BadEncoding);
        Ok(compute_fingerprint(&self.parse_chain()?).ok_or(error)?)
    }

    /// Builds the configuration of connections that this process opens.
    pub fn build_client_config(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(parse_roots(&self.authority_pem)?)
            .with_client_auth_cert(self.parse_chain()?, self.parse_key()?)?;
        config.alpn_protocols = list_protocol_names(Version::SUPPORTED);
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Arc::new(config))
    }

    /// Like [`Self::build_client_config`], for connections to gateways.
    pub(crate) fn build_gateway_client_config(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let verifier = GatewayVerifier(self.build_client_verifier()?);
        let mut config = self.build_client_config()?;
        Arc::make_mut(&mut config).dangerous().set_certificate_verifier(Arc::new(verifier));
        Ok(config)
    }

    fn build_client_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, TlsError> {
        let roots = parse_roots(&self.authority_pem)?;
        Ok(WebPkiClientVerifier::builder_with_provider(roots, build_provider()).build()?)
    }

    /// Builds the configuration of connections that this process accepts.
    pub fn build_server_config(&self) -> Result<Arc<ServerConfig>, TlsError> {
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(self.build_client_verifier()?)
            .with_single_cert(self.parse_chain()?, self.parse_key()?)?;
        config.alpn_protocols = list_protocol_names(Version::SUPPORTED);
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn parse_chain(&self) -> Result<Vec<CertificateDer<'static>>, TlsError> {
        Ok(vec![CertificateDer::from_pem_slice(self.certificate_pem.as_bytes())?])
    }

    fn parse_key(&self) -> Result<PrivateKeyDer<'static>, TlsError> {
        Ok(PrivateKeyDer::from_pem_slice(self.private_key_pem.as_bytes())?)
    }
}

/// Accepts the certificate of a gateway from the answering end. Such a certificate is issued for the
/// calling end, so it gets the checks of one.
#[derive(Debug)]
struct GatewayVerifier(Arc<dyn ClientCertVerifier>);

impl ServerCertVerifier for GatewayVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.verify_client_cert(end_entity, intermediates, now)?;
        match parse_role(end_entity) {
            Some(Role::Gateway) => Ok(ServerCertVerified::assertion()),
            _ => Err(rustls::CertificateError::NotValidForName.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

/// Returns the name that the certificate of server `number` must have.
pub fn get_server_name(number: u16) -> ServerName<'static> {
    ServerName::try_from(format_server_name(number)).expect("the name is a valid DNS name")
}

/// Returns the role in `certificate`, which the handshake must already have verified.
pub(crate) fn parse_role(certificate: &CertificateDer<'_>) -> Option<Role> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = certificate.valid_dns_names().next()?;
    if name == GATEWAY_NAME {
        return Some(Role::Gateway);
    }
    name.strip_prefix(SERVER_NAME_PREFIX)?.strip_suffix(NAME_SUFFIX)?.parse().ok().map(Role::Server)
}

/// Hashes the public key of the first certificate in `chain`.
pub(crate) fn compute_fingerprint(chain: &[CertificateDer<'_>]) -> Option<KeyFingerprint> {
    let key = webpki::EndEntityCert::try_from(chain.first()?).ok()?.subject_public_key_info();
    blake3::hash(&key).as_bytes().first_chunk().copied().map(KeyFingerprint)
}

fn parse_roots(authority_pem: &str) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authority_pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    match roots.is_empty() {
        true => Err(rustls::pki_types::pem::Error::NoItemsFound.into()),
        false => Ok(Arc::new(roots)),
    }
}

fn format_server_name(number: u16) -> String {
    format!("{SERVER_NAME_PREFIX}{number}{NAME_SUFFIX}")
}

fn build_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
}

fn build_authority_parameters() -> Result<CertificateParams, TlsError> {
    let mut parameters = build_parameters("Sealdex cluster CA", Vec::new())?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(parameters)
}

fn build_parameters(common_name: &str, names: Vec<String>) -> Result<CertificateParams, TlsError> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // The validity period covers every clock value, so a clock jump cannot partition a cluster.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(9999, 12, 31);
    Ok(parameters)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn certificates_are_valid_at_any_clock_value() -> Result<(), TlsError> {
        let identity = CertificateAuthority::generate()?.issue_server(7)?;
        let verifier = identity.build_client_verifier()?;
        for seconds in [0, 1 << 31, 1 << 37] {
            let time = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            verifier.verify_client_cert(&identity.parse_chain()?[0], &[], time)?;
        }
        Ok(())
    }
}
