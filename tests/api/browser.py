"""Headless Chromium for tests of the status page."""

import contextlib
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

TIMEOUT_S = 60
FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1440,1000",
)


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        options.accept_insecure_certs = True  # A cluster's certificate is self-signed.
        for flag in FLAGS:
            options.add_argument(flag)
        if os.geteuid() == 0:  # Chromium refuses to start its sandbox as root.
            options.add_argument("--no-sandbox")
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)

    def open_page(self, url):
        self.get("about:blank")  # Otherwise a change of only the fragment would not reload.
        self.get_log("browser")
        self.get(url)

    @contextlib.contextmanager
    def open_tab(self, link_selector):
        """Clicks a link that opens a tab, and controls that tab until the context ends."""
        original_handle = self.current_window_handle
        self.execute_script("document.querySelector(arguments[0]).click()", link_selector)
        (handle,) = WebDriverWait(self, TIMEOUT_S).until(
            lambda _: set(self.window_handles) - {original_handle}
        )
        self.switch_to.window(handle)
        try:
            yield
        finally:
            self.close()
            self.switch_to.window(original_handle)

    def get_element(self, selector):
        return self.find_element(By.CSS_SELECTOR, selector)

    def count_elements(self, selector):
        return self.execute_script(
            "return document.querySelectorAll(arguments[0]).length", selector
        )

    def get_text(self, selector):
        """Returns the text of the first match, or "" without one."""
        return "".join(self.get_texts(selector)[:1])

    def get_texts(self, selector):
        return self.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)",
            selector,
        )

    def replace_input(self, selector, text):
        self.get_element(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, text)

    def is_dimmed(self, selector):
        return self.execute_script(
            "return getComputedStyle(document.querySelector(arguments[0])).opacity < 1", selector
        )

    def is_in_viewport(self, selector):
        return self.execute_script(
            "const box = document.querySelector(arguments[0]).getBoundingClientRect();"
            "return box.height > 0 && box.top >= 0 && box.left >= 0 &&"
            "  box.bottom <= innerHeight && box.right <= innerWidth",
            selector,
        )

    @contextlib.contextmanager
    def emulate_viewport(self, width_px, height_px):
        metrics = {"width": width_px, "height": height_px, "deviceScaleFactor": 1, "mobile": False}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        try:
            yield
        finally:
            self.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})

    def wait_for_text(self, selector, expected_text):
        WebDriverWait(self, TIMEOUT_S, poll_frequency=0.02).until(
            lambda _: expected_text in self.get_text(selector),
            f"{selector} does not contain {expected_text!r}",
        )

    def get_map_pixel(self, x, y):
        """Returns [red, green, blue, alpha], with y counted from the top."""
        return self.execute_script(
            "const context = document.getElementById('map-image').getContext('2d');"
            "return [...context.getImageData(arguments[0], arguments[1], 1, 1).data]",
            x,
            y,
        )
