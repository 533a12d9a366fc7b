package model

// UpgradeAdvice ends each message about a running peer whose release is too old to work with this one.
const UpgradeAdvice = "a running v0.1.0 node must be upgraded to v0.2.0 first (docs/upgrade.md)"
