//! Answers `DescribeConfigs` with the settings that have a meaning in Tailfold. All are read-only.

use kafka_protocol::{
    ResponseError,
    messages::{
        DescribeConfigsRequest, DescribeConfigsResponse,
        describe_configs_request::DescribeConfigsResource,
        describe_configs_response::{DescribeConfigsResourceResult, DescribeConfigsResult},
    },
};

use crate::{access::Caller, error::Refusal, records::MAX_BATCH_BYTES};

const TOPIC_RESOURCE_TYPE: i8 = 2;
const BROKER_RESOURCE_TYPE: i8 = 4;
/// MirrorMaker copies the settings of any other source to its target topic.
const DEFAULT_CONFIG_SOURCE: i8 = 5;

pub(crate) fn describe_configs(
    caller: &Caller,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    let results = request.resources.into_iter().map(|resource| {
        let result = DescribeConfigsResult::default().with_error_message(None);
        match list_configs(caller, &resource) {
            Ok(configs) => result.with_configs(configs),
            Err(refusal) => result
                .with_error_code(refusal.report_code())
                .with_error_message(refusal.into_message()),
        }
        .with_resource_type(resource.resource_type)
        .with_resource_name(resource.resource_name)
    });
    DescribeConfigsResponse::default().with_results(results.collect())
}

fn list_configs(
    caller: &Caller,
    resource: &DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Refusal> {
    let names = match resource.resource_type {
        TOPIC_RESOURCE_TYPE => {
            caller.count_partitions(&resource.resource_name)?;
            ["cleanup.policy", "retention.ms", "max.message.bytes"]
        }
        BROKER_RESOURCE_TYPE => ["log.cleanup.policy", "log.retention.ms", "message.max.bytes"],
        other => {
            let message = format!("resource_type={other}, expected a topic or a broker");
            return Err(Refusal::new(ResponseError::InvalidRequest, message));
        }
    };
    let retention_ms = caller.get_map().retention.audit_horizon.as_millis();
    let values = ["delete".to_owned(), retention_ms.to_string(), MAX_BATCH_BYTES.to_string()];
    let keys = resource.configuration_keys.as_deref().unwrap_or_default();
    let configs = (names.into_iter().zip(values))
        .filter(|(name, _)| keys.is_empty() || keys.iter().any(|key| key.as_str() == *name))
        .map(|(name, value)| {
            DescribeConfigsResourceResult::default()
                .with_name(name.into())
                .with_value(Some(value.into()))
                .with_read_only(true)
                .with_config_source(DEFAULT_CONFIG_SOURCE)
        });
    Ok(configs.collect())
}
