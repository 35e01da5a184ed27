//! The settings and the credentials of an S3 client.
//!
//! The client contacts an instance metadata service only if `instance_role` is set.

use std::{sync::Arc, time::Duration};

use object_store::{
    BackoffConfig, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum},
    client::{HttpConnector, ReqwestConnector},
};
use tailfold_protocol::archive::ArchiveConfig;
use url::Url;

use super::{host_resolver::HostResolver, s3_copy::S3Copier};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// If a store throttles a tenth of all requests, one in ten million fails. The delays add up to about
/// half a second, after which an outage is reported.
pub(super) const RETRY_CONFIG: RetryConfig = RetryConfig {
    max_retries: 6,
    retry_timeout: CONNECT_TIMEOUT,
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(25),
        max_backoff: Duration::from_millis(125),
        base: 2.0,
    },
};

/// Each pair is one source of credentials, in order of precedence.
const CREDENTIAL_VARIABLES: [[(&str, Key); 2]; 3] = [
    [("AWS_ACCESS_KEY_ID", Key::AccessKeyId), ("AWS_SECRET_ACCESS_KEY", Key::SecretAccessKey)],
    [("AWS_WEB_IDENTITY_TOKEN_FILE", Key::WebIdentityTokenFile), ("AWS_ROLE_ARN", Key::RoleArn)],
    [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", Key::ContainerCredentialsFullUri),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", Key::ContainerAuthorizationTokenFile),
    ],
];
/// A later variable overrides an earlier one.
const OPTIONAL_VARIABLES: [(&str, Key); 6] = [
    ("AWS_SESSION_TOKEN", Key::Token),
    ("AWS_DEFAULT_REGION", Key::Region),
    ("AWS_REGION", Key::Region),
    ("AWS_ROLE_SESSION_NAME", Key::RoleSessionName),
    ("AWS_ENDPOINT_URL_STS", Key::StsEndpoint),
    ("AWS_EC2_METADATA_SERVICE_ENDPOINT", Key::MetadataEndpoint),
];

pub(super) fn create_s3_clients(
    config: &ArchiveConfig,
    bucket: &str,
    resolver: Arc<HostResolver>,
) -> Result<(AmazonS3, S3Copier), Box<dyn std::error::Error>> {
    let read_setting =
        |(name, key)| Some((key, std::env::var(name).ok().filter(|value| !value.is_empty())?));
    let credentials = (CREDENTIAL_VARIABLES.into_iter())
        .find_map(|[first, second]| Some([read_setting(first)?, read_setting(second)?]));
    if credentials.is_none() && !config.instance_role {
        return Err(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_WEB_IDENTITY_TOKEN_FILE \
                    and AWS_ROLE_ARN, in the log node's environment, or set instance_role=true"
                .into(),
        );
    }
    let options = ClientOptions::new()
        .with_dns_resolver(resolver)
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout(REQUEST_TIMEOUT)
        .with_allow_http(
            config.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http://")),
        );
    let client = ReqwestConnector::default().connect(&options)?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_client_options(options)
        .with_retry(RETRY_CONFIG)
        // A bucket with Object Lock refuses an upload without a checksum. The signature needs
        // SHA-256 too, so it is computed once.
        .with_checksum_algorithm(Checksum::SHA256);
    if let Some(key_id) = &config.kms_key_id {
        // Without a bucket key, each request to S3 causes one to KMS.
        builder = builder.with_sse_kms_encryption(key_id).with_bucket_key(true);
    }
    let settings = (credentials.into_iter().flatten())
        .chain(OPTIONAL_VARIABLES.into_iter().filter_map(read_setting))
        .chain(config.region.clone().map(|region| (Key::Region, region)));
    for (key, value) in settings {
        builder = builder.with_config(key, value);
    }
    if let Some(endpoint) = &config.endpoint {
        if !Url::parse(endpoint).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
            return Err("endpoint must be an http:// or https:// URL".into());
        }
        builder = builder.with_endpoint(endpoint);
    }
    let region = builder.get_config_value(&Key::Region).unwrap_or_else(|| "us-east-1".into());
    let endpoint = match &config.endpoint {
        Some(endpoint) => endpoint.trim_end_matches('/').to_owned(),
        None => format!("https://s3.{region}.amazonaws.com"),
    };
    let store = builder.build()?;
    let copier = S3Copier {
        client,
        credentials: store.credentials().clone(),
        region,
        endpoint,
        kms_key_id: config.kms_key_id.clone(),
        lacks_part_checksums: false.into(),
    };
    Ok((store, copier))
}
