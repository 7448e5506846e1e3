//! The cluster's time zone.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeZoneBody {
    /// An IANA name, such as `America/New_York`.
    pub time_zone: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TimeZoneResponse {
    /// An IANA name. It is `UTC` until one is set.
    pub time_zone: String,
    /// The stored documents whose dates are still in an earlier zone, or null if that is unknown.
    pub pending_count: Option<u64>,
}
