package model

// UpgradeAdvice ends each message about a running peer whose release is too old to work with this one.
const UpgradeAdvice = "a running node that is older than v0.3.0 must be upgraded to v0.3.0 first (docs/upgrade.md)"
