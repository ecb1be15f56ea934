"""A headless Chromium, and the few ways in which the console's tests use it."""

import shutil
from collections.abc import Callable

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.ui import WebDriverWait

PATIENCE_SECONDS = 180

options = webdriver.ChromeOptions()
options.accept_insecure_certs = True
options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
for flag in ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-dev-shm-usage", "--window-size=1360,1600"]:
    options.add_argument(flag)
browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def element(selector: str) -> WebElement:
    return browser.find_element(By.CSS_SELECTOR, selector)


def text(selector: str) -> str:
    return element(selector).text


def expect(what: str, holds: Callable[[], object]) -> None:
    wait = WebDriverWait(browser, PATIENCE_SECONDS)
    wait.until(lambda _: holds(), f"expected that {what}")
    print("ok:", what, flush=True)


def expect_no_errors() -> None:
    errors = [line for line in browser.get_log("browser") if line["level"] == "SEVERE"]
    assert not errors, errors
