//! The API keys of the users of the `day` mix.

use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use hyper::header::HeaderValue;
use serde::Deserialize;
use serde_json::json;

use crate::RequestError;
use crate::arguments::RunArguments;
use crate::http::{GatewayPool, Request, parse_reply};
use crate::workload::{Walls, create_rng, generate_walls, get_keyword_names};

const CONCURRENT_REQUEST_COUNT: usize = 32;

pub(crate) struct User {
    pub authorization: HeaderValue,
    pub walls: Walls,
}

#[derive(Deserialize)]
struct CreatedKey {
    key: String,
}

/// Creates the keys of this partition's users, and revokes those of an earlier run.
pub(super) async fn create_users(
    pool: &GatewayPool,
    arguments: &RunArguments,
) -> Result<Vec<User>, RequestError> {
    let user_count = arguments.users.get().div_ceil(arguments.partition.count as usize);
    let first_index = user_count * arguments.partition.index as usize;
    let users = stream::iter(first_index..first_index + user_count).map(async |index| {
        let name = format!("bench-user-{index}");
        let revocation = Request::new(Method::DELETE, format!("/v1/api-keys/{name}"), "");
        pool.send_unless_done(&revocation).await?;
        let walls = generate_walls(index, &mut create_rng(arguments.seed, index as u64));
        let body = json!({ "name": name, "scope": "write", "deny": get_keyword_names(&walls) });
        let creation = Request::new(Method::POST, "/v1/api-keys", body.to_string());
        let CreatedKey { key } = parse_reply(pool.send_control_request(&creation).await?)?;
        let authorization =
            format!("Bearer {key}").try_into().expect("an API key is printable ASCII");
        Ok(User { authorization, walls })
    });
    users.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
}
