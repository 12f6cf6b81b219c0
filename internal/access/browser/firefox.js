// "wick browse" writes this file anew at every start.

// Everything goes to the proxy, loopback too, and fails if the proxy does.
user_pref("network.proxy.type", 1);
user_pref("network.proxy.no_proxies_on", "");
user_pref("network.proxy.allow_hijacking_localhost", true);
user_pref("network.proxy.allow_bypass", false);
user_pref("network.proxy.failover_direct", false);
user_pref("network.protocol-handler.external-default", false);
user_pref("network.protocol-handler.external.mailto", false);

// No name is looked up, and no UDP is sent.
user_pref("network.dns.disabled", true);
user_pref("network.dns.disablePrefetch", true);
user_pref("network.trr.mode", 5);
user_pref("network.http.http3.enable", false);
user_pref("network.webtransport.enabled", false);
user_pref("media.peerconnection.enabled", false);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);

// A typed name is opened as it stands. Words are searched for, and only the home page's search can be reached.
user_pref("keyword.enabled", true);
user_pref("browser.fixup.domainsuffixwhitelist.wick", true);
user_pref("browser.fixup.alternate.enabled", false);
user_pref("browser.search.suggest.enabled", false);
user_pref("browser.urlbar.speculativeConnect.enabled", false);
user_pref("dom.security.https_first", false);
user_pref("dom.security.https_first_pbm", false);
user_pref("dom.security.https_first_schemeless", false);

// These warnings are false: the mesh encrypts every connection.
user_pref("security.warn_submit_secure_to_insecure", false);
user_pref("security.insecure_field_warning.contextual.enabled", false);
user_pref("dom.block_download_insecure", false);

// On a page that counts as secure, Firefox would ask for pictures, sound and video by https, and refuse other sites' files.
user_pref("security.mixed_content.upgrade_display_content", false);
user_pref("security.mixed_content.block_display_content", false);
user_pref("security.mixed_content.block_active_content", false);
user_pref("network.websocket.allowInsecureFromHTTPS", true);

// A round trip takes about a second, so a page's pictures are all asked for at once, and along with its styles.
user_pref("network.http.max-persistent-connections-per-proxy", 100);
user_pref("network.http.pacing.requests.enabled", false);
user_pref("network.http.rendering-critical-requests-prioritization", false);

// Sites learn neither where a reader came from, nor their language or time zone.
user_pref("network.http.referer.XOriginPolicy", 2);
user_pref("privacy.resistFingerprinting", true);
user_pref("privacy.spoof_english", 2);
user_pref("intl.accept_languages", "en-US, en");
user_pref("geo.enabled", false);

// The history would be a log of secret links.
user_pref("places.history.enabled", false);
user_pref("browser.cache.disk.enable", false);

// No page can leave a file on the disk without asking.
user_pref("browser.download.useDownloadDir", false);
user_pref("browser.download.start_downloads_in_tmp_dir", true);
user_pref("browser.download.viewableInternally.enabledTypes", "");
user_pref("browser.download.manager.addToRecentDocs", false);
user_pref("browser.download.open_pdf_attachments_inline", true);

// Nothing outside the mesh can be reached, so these would only show errors.
user_pref("browser.startup.page", 0);
user_pref("browser.startup.homepage_override.mstone", "ignore");
user_pref("browser.newtabpage.enabled", false);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("browser.preonboarding.enabled", false);
user_pref("browser.shell.checkDefaultBrowser", false);
user_pref("browser.safebrowsing.malware.enabled", false);
user_pref("browser.safebrowsing.phishing.enabled", false);
user_pref("browser.safebrowsing.downloads.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("datareporting.healthreport.uploadEnabled", false);
