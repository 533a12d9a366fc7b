package daemon

const (
	// alarmTLSCertificateExpiring (warning) means that the node's credentials expire within 30 days, so their renewal has failed for months.
	// Action: Find the cause in the log, or issue new ones.
	alarmTLSCertificateExpiring = "tls_certificate_expiring"
	// alarmTLSFilesRefused (warning) means that changed TLS files are incomplete, not valid now or for another identity. The previous ones
	// stay in use, but a restart would load these. Action: Copy all three files again.
	alarmTLSFilesRefused = "tls_files_refused"
	// alarmTLSCertificateInvalid (critical) means that the certificate in use has expired or is not valid yet. Action: Correct the clock, or
	// issue new credentials.
	alarmTLSCertificateInvalid = "tls_certificate_invalid"
	// alarmTLSCredentialsRevoked (critical) means that the node's credentials are revoked, or their root is retired. Action: Issue new ones,
	// or join again.
	alarmTLSCredentialsRevoked = "tls_credentials_revoked"
	// alarmTLSRootReplaced (warning) means that the node's credentials are from the root that is being replaced. Action: Issue new ones, or
	// join again.
	alarmTLSRootReplaced = "tls_root_replaced"
)
