//! The value that names a store.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use object_store::path::Path as ObjectPath;
use serde::Deserialize;

/// Where uploads are stored.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub enum StoreLocation {
    Directory(PathBuf),
    S3 { bucket: String, prefix: ObjectPath },
}

impl TryFrom<String> for StoreLocation {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        match text.split_once("://") {
            // "s3:/bucket" is a mistyped URL, and would save the fleet's files on one node.
            None if !text.starts_with("s3:") => Ok(Self::Directory(text.into())),
            Some(("s3", location)) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                ensure!(!bucket.is_empty(), "{text:?} names no bucket");
                Ok(Self::S3 {
                    bucket: bucket.to_owned(),
                    prefix: ObjectPath::parse(prefix)?,
                })
            }
            _ => bail!("{text:?} must be a directory or s3://BUCKET/PREFIX"),
        }
    }
}
